package meter

import (
	"fmt"
	"slices"
	"strings"
)

// The workload's shares of a machine that is large enough.
const (
	serverCores = 12
	clientCores = 16
	// leastClientCores is the fewest with which the generator keeps out of the way.
	leastClientCores = 4
)

// Divide fills in whichever of the two sets of cores is nil, from the allowed
// cores that the other does not have. If there are too few, the set stays nil,
// which means any core.
func Divide(allowed, server, client []int) (servers, clients []int) {
	spare := func(taken []int, most int) []int {
		rest := slices.DeleteFunc(slices.Clone(allowed), func(core int) bool { return slices.Contains(taken, core) })
		if len(rest) == 0 {
			return nil
		}
		return rest[:min(most, len(rest))]
	}
	if server == nil && (client != nil || len(allowed) >= serverCores+leastClientCores) {
		server = spare(client, serverCores)
	}
	if client == nil && server != nil {
		client = spare(server, clientCores)
	}
	return server, client
}

// FormatCores writes cores as a list such as "0-3,8".
func FormatCores(cores []int) string {
	var runs []string
	for len(cores) > 0 {
		n := 1
		for n < len(cores) && cores[n] == cores[0]+n {
			n++
		}
		run := fmt.Sprint(cores[0])
		if n > 1 {
			run += fmt.Sprint("-", cores[n-1])
		}
		runs, cores = append(runs, run), cores[n:]
	}
	return strings.Join(runs, ",")
}
