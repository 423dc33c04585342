package tern_test

import (
	"context"
	"io"
	"log"
	"slices"
	"sync"
	"testing"

	"github.com/terntables/tern/test/clustertest"
)

// examples stands in for the testing.TB that an example is not given.
type examples struct {
	testing.TB
	ctx      context.Context
	cleanups []func()
}

func (e *examples) Helper()                           {}
func (e *examples) Context() context.Context          { return e.ctx }
func (e *examples) Output() io.Writer                 { return io.Discard }
func (e *examples) Cleanup(f func())                  { e.cleanups = append(e.cleanups, f) }
func (e *examples) Fatal(args ...any)                 { log.Panic(args...) }
func (e *examples) Fatalf(format string, args ...any) { log.Panicf(format, args...) }
func (e *examples) Errorf(format string, args ...any) { log.Panicf(format, args...) }

var (
	shared examples
	// addrs starts the cluster that the examples share.
	addrs = sync.OnceValue(func() []string { return clustertest.Start(&shared, clustertest.Options{}).Seeds() })
)

func TestMain(m *testing.M) {
	ctx, cancel := context.WithCancel(context.Background())
	shared.ctx = ctx
	m.Run()
	cancel()
	for _, cleanup := range slices.Backward(shared.cleanups) {
		cleanup()
	}
}
