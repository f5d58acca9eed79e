// Code generated from version 0.1.0, by leaving out what applying an entry does not need. DO NOT EDIT.

package fleet

// AgentService is the service whose program is the agent itself. No service file may take the name, and only admins may give
// orders about it.
const AgentService = "fleetwave-agent"
