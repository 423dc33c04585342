//go:build race

package clustertest_test

// shrink divides the largest tests, which the race detector slows twentyfold.
const shrink = 4
