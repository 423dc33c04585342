//go:build race

package bigtable

// shrink makes the heaviest tests smaller, since the race detector is that much slower.
const shrink = 10
