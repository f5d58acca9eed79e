const http = require("node:http");
const os = require("node:os");
const greeting = require("greeting");

const body = `${greeting} from Node, as ${os.userInfo().username}\n`;
http.createServer((request, response) => response.end(body)).listen(process.env.PORT, "127.0.0.1");
