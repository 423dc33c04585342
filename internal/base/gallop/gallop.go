// Package gallop searches a sorted list in which the answer is likely to be near the start.
package gallop

import "sort"

// Search is sort.Search, in a time that grows with the logarithm of the answer.
func Search(n int, test func(int) bool) int {
	lo, hi := 0, 0
	for hi < n && !test(hi) {
		lo, hi = hi+1, 3*hi+1
	}
	return lo + sort.Search(min(hi, n)-lo, func(i int) bool { return test(lo + i) })
}
