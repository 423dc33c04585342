//go:build race

package clustertest_test

// shrink divides the steps of the model test, and multiplies every test's patience, for the race detector slows them twentyfold.
const shrink = 4
