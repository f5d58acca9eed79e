// The program of every service. Its version is the names of the files in ./changes, and it crashes at its start if one says "crash".
// It logs what it does to $JOURNAL, on CLOCK_BOOTTIME. With $ONCE it is a migration, and with $DATA it counts its requests there.
// It loads $DATA_INDEX at its start, and $DATA_MODEL whenever that link changes. It dies of data whose name begins with "poison", and
// refuses a model whose name begins with "bad".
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

static char version[3000], index_name[64], model_name[64], model_id[256];
static int journal, ledger = -1, served, broken;
static long counter;
static double born;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static const char *env(const char *name) { return getenv(name) ?: ""; }

static double now(void) {
	struct timespec t;
	clock_gettime(CLOCK_BOOTTIME, &t);
	return t.tv_sec + t.tv_nsec / 1e9;
}

// What is logged happened between since and now.
static void note(const char *what, double since, const char *data) {
	char line[3600];
	int n = snprintf(line, sizeof line, "{\"k\":\"%s\",\"t\":%.6f,\"since\":%.6f,\"host\":\"%s\",\"service\":\"%s\",\"v\":\"%s\",\"build\":\"%s\","
		"\"pid\":%d,\"broken\":%d,\"data\":\"%s\"}\n", what, now(), since, env("FLEETWAVE_HOST"), env("FLEETWAVE_SERVICE"), version,
		env("FLEETWAVE_BUILD"), getpid(), broken, data);
	if (write(journal, line, n) != n) _exit(70);
}

static void fail(const char *why) { fprintf(stderr, "%s\n", why), note("crash", born, why), _exit(1); }

// Returns when the kernel made this process, which on a busy machine can be long before main.
static double birth(void) {
	char text[1024] = "", *at = text;
	int fd = open("/proc/self/stat", O_RDONLY);
	if (read(fd, text, sizeof text - 1) <= 0 || !(at = strrchr(text, ')'))) return 0;
	close(fd);
	for (int field = 2; at && field < 22; field++) at = strchr(at + 1, ' ');
	return at ? atof(at) / sysconf(_SC_CLK_TCK) : 0;
}

static int first_word(const char *folder, const char *file, char word[64]) {
	char path[1024];
	snprintf(path, sizeof path, "%s/%s", folder, file);
	FILE *f = fopen(path, "r");
	int found = f && fscanf(f, "%63s", word) == 1;
	if (f) fclose(f);
	return found;
}

static void load(const char *folder, double since, char name[64]) {
	if (!first_word(folder, "text", name)) fail("its data is missing");
	note("load", since, name);
	if (!strncmp(name, "poison", 6)) fail("poisoned");
}

// The link has changed after since, if it has changed at all.
static void look_at_model(double since) {
	static char seen[256];
	char id[256] = "", folder[1024], name[64];
	if (readlink(env("DATA_MODEL"), id, sizeof id - 1) <= 0) fail("its link is missing");
	if (!strcmp(id, seen)) return;
	strcpy(seen, id);
	snprintf(folder, sizeof folder, "%s", env("DATA_MODEL"));
	strcpy(strrchr(folder, '/') + 1, id);
	load(folder, since, name);
	if (!strncmp(name, "bad", 3)) return;
	pthread_mutex_lock(&lock);
	strcpy(model_name, name), strcpy(model_id, id);
	pthread_mutex_unlock(&lock);
}

static void *watch_model(void *unused) {
	for (double before = born, next;; before = next) next = now(), look_at_model(before), usleep(50000);
	return 0;
}

static void *on_term(void *signals) {
	while (sigwaitinfo(signals, 0) < 0) continue;
	note("term", born, "");
	usleep(100000);
	note("exit", born, "");
	_exit(0);
}

static void *answer(void *arg) {
	int fd = (long)arg;
	char text[3600];
	if (read(fd, text, sizeof text) > 12) {
		int client = !strncmp(text, "POST", 4), failed = 0;
		if (client && !__sync_lock_test_and_set(&served, 1)) note("first", born, "");
		pthread_mutex_lock(&lock);
		if (client && ledger >= 0) counter++, failed = pwrite(ledger, &counter, sizeof counter, 0) != sizeof counter;
		int length = client ? snprintf(text, sizeof text, "%s|%s|%s|%s|%ld", version, env("FLEETWAVE_BUILD"), index_name, model_name, counter)
			: snprintf(text, sizeof text, "%s", model_id);
		pthread_mutex_unlock(&lock);
		dprintf(fd, "HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", failed ? "500 Bad" : "200 OK", length, text);
	}
	close(fd);
	return 0;
}

int main(void) {
	journal = open(env("JOURNAL"), O_WRONLY | O_APPEND);
	born = birth();
	pthread_t thread;
	static sigset_t term;
	sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0), signal(SIGPIPE, SIG_IGN);
	struct dirent **names;
	for (int n = scandir("changes", &names, 0, alphasort), i = 0; i < n; i++) {
		char mode[64] = "";
		if (names[i]->d_name[0] == '.') continue;
		strcat(strcat(version, *version ? " " : ""), names[i]->d_name);
		broken |= !first_word("changes", names[i]->d_name, mode) || !strcmp(mode, "crash");
	}
	note("start", born, "");
	pthread_create(&thread, 0, on_term, &term);
	if (broken) fail("a bad commit");
	if (*env("ONCE")) return usleep(1500000), note("done", born, ""), 0;
	if (*env("DATA_INDEX")) load(env("DATA_INDEX"), born, index_name);
	if (*env("DATA_MODEL")) look_at_model(born), pthread_create(&thread, 0, watch_model, 0);
	if (*env("DATA")) {
		char path[512];
		snprintf(path, sizeof path, "%s/counter", env("DATA"));
		if ((ledger = open(path, O_RDWR | O_CREAT, 0644)) < 0 || pread(ledger, &counter, sizeof counter, 0) < 0) fail("cannot open its folder");
	}

	int s = socket(AF_INET, SOCK_STREAM, 0), one = 1;
	struct sockaddr_in at = {AF_INET, htons(atoi(env("PORT"))), {htonl(INADDR_LOOPBACK)}};
	setsockopt(s, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
	if (bind(s, (void *)&at, sizeof at) || listen(s, 128)) fail("cannot listen");
	for (;;) {
		long fd = accept(s, 0, 0);
		if (fd >= 0 && !pthread_create(&thread, 0, answer, (void *)fd)) pthread_detach(thread);
	}
}
