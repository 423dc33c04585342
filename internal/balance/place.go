// Package balance decides which server should have which tablet. It does no I/O.
package balance

import "slices"

// Place returns a server for each of n tablets that have none, given how many
// tablets each server has. Neighbours tend to be busy together, so it deals them
// out one at a time, always to a server with the fewest.
func Place(have []int, n int) (servers []int) {
	for level := slices.Min(have); len(servers) < n; level++ {
		for server, count := range have {
			if count <= level && len(servers) < n {
				servers = append(servers, server)
			}
		}
	}
	return servers
}
