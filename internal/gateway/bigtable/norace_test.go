//go:build !race

package bigtable

const shrink = 1
