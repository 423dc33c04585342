// Package sim has no code, only the tests that run whole clusters on the
// make-believe machines of package world, make those fail, and check the promises.
// The clients and the checks are those of `tern bench chaos`.
//
// docs/developing/simulation.md says how to run more of them, and how to repeat a failure.
package sim
