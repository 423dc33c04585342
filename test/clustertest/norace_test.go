//go:build !race

package clustertest_test

const shrink = 1
