// The program of every service. Each commit adds a file to ./changes, and the version is the names of those files. One that says
// "crash", or the name of the processor in ./processor, makes it exit with 1.
// It logs to $JOURNAL, on CLOCK_BOOTTIME, when it starts, listens, is told to stop and exits.
// With $GATE it is a migration: it waits while that file exists, and exits.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char version[2000], processor[32];
static int journal;
static double born;

static const char *env(const char *name) { return getenv(name) ?: ""; }

static void note(const char *what, int status) {
	struct timespec t;
	char line[2600];
	clock_gettime(CLOCK_BOOTTIME, &t);
	int n = snprintf(line, sizeof line, "{\"k\":\"%s\",\"t\":%.6f,\"born\":%.2f,\"host\":\"%s\",\"service\":\"%s\",\"v\":\"%s\",\"build\":\"%s\","
		"\"processor\":\"%s\",\"pid\":%d,\"status\":%d}\n", what, t.tv_sec + t.tv_nsec / 1e9, born, env("FLEETWAVE_HOST"),
		env("FLEETWAVE_SERVICE"), version, env("FLEETWAVE_BUILD"), processor, getpid(), status);
	if (write(journal, line, n) != n) _exit(70);
}

static void leave(int status) { note("exit", status), _exit(status); }

static void *on_term(void *signals) {
	while (sigwaitinfo(signals, 0) < 0) continue;
	note("term", 0);
	usleep(200000); // It finishes its requests first.
	leave(*env("GATE") ? 143 : 0);
	return 0;
}

// Returns when the kernel made this process, which on a busy machine can be long before main.
static double birth(void) {
	char text[1024] = "", *at = text;
	if (read(open("/proc/self/stat", O_RDONLY), text, sizeof text - 1) <= 0 || !(at = strrchr(text, ')'))) return 0;
	for (int field = 2; at && field < 22; field++) at = strchr(at + 1, ' ');
	return at ? atof(at) / sysconf(_SC_CLK_TCK) : 0;
}

static void first_word(const char *path, char word[32]) {
	FILE *f = fopen(path, "r");
	if (!f || fscanf(f, "%31s", word) != 1) *word = 0;
	if (f) fclose(f);
}

static void *answer(void *arg) {
	int fd = (long)arg;
	char text[2048];
	if (read(fd, text, sizeof text) > 0) dprintf(fd, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %zu\r\n\r\n%s", strlen(version), version);
	close(fd);
	return 0;
}

int main(void) {
	static sigset_t term;
	sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0), signal(SIGPIPE, SIG_IGN);
	journal = open(env("JOURNAL"), O_WRONLY | O_APPEND);
	born = birth();
	first_word("processor", processor);
	int bad = 0;
	struct dirent **names;
	for (int n = scandir("changes", &names, 0, alphasort), i = 0; i < n; i++) {
		char path[512], does[32];
		if (names[i]->d_name[0] == '.') continue;
		snprintf(path, sizeof path, "changes/%s", names[i]->d_name);
		first_word(path, does);
		bad |= !strcmp(does, "crash") || !strcmp(does, processor);
		strcat(strcat(version, *version ? " " : ""), names[i]->d_name);
	}
	note("start", 0);
	pthread_t thread;
	pthread_create(&thread, 0, on_term, &term);
	if (bad) leave(1);
	if (*env("GATE")) {
		do usleep(200000);
		while (!access(env("GATE"), F_OK));
		leave(0);
	}

	usleep(300000); // so that two hosts which switch together are seen to be down together
	int s = socket(AF_INET, SOCK_STREAM, 0), one = 1;
	struct sockaddr_in at = {AF_INET, htons(atoi(env("PORT"))), {htonl(INADDR_LOOPBACK)}};
	setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
	if (bind(s, (void *)&at, sizeof at)) perror("bind"), leave(1);
	note("ready", 0);
	if (listen(s, 128)) perror("listen"), leave(1);
	for (;;) {
		long fd = accept(s, 0, 0);
		if (fd >= 0 && !pthread_create(&thread, 0, answer, (void *)fd)) pthread_detach(thread);
	}
}
