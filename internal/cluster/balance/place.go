// Package balance decides which server should have which tablet. It does no I/O.
package balance

import "slices"

// Place returns a server for each of n tablets that have none, given how many
// tablets each server has. Neighbours tend to be busy together, so it deals them
// out one at a time, always to a server with the fewest. It uses at most so many
// servers, and gives none more than lead more than another of those.
func Place(have []int, n, most, lead int) (servers []int) {
	emptiest := make([]int, len(have))
	for i := range emptiest {
		emptiest[i] = i
	}
	slices.SortStableFunc(emptiest, func(a, b int) int { return have[a] - have[b] })
	fewest := have[emptiest[0]]
	for level := fewest; len(servers) < n; level++ {
		for _, server := range emptiest[:most] {
			if min(have[server], fewest+lead) <= level && len(servers) < n {
				servers = append(servers, server)
			}
		}
	}
	return servers
}
