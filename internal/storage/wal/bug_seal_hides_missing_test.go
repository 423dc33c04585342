package wal_test

import (
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// A program that cleans up whatever is called *.log* runs while the nodes do. The seal finds the log in doubt, as it
// should. Then the nodes are restarted. That must not turn the log into an empty one.
func TestBugSealHidesAMissingSegment(t *testing.T) {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	f.writer.Close()
	name := storefmt.Segment(f.segments()[0].File, f.log.Group).String()
	for _, n := range f.Nodes {
		f.must(n.Disk.Mount().Remove(name))
	}
	f.declareDead()
	f.wantKind(f.trySeal(), errs.Corrupt)

	for _, n := range f.Nodes {
		n.Kill()
		n.Start()
	}
	if err := f.trySeal(); err == nil {
		t.Fatalf("%d records were acknowledged, and the log was sealed at record %d with no error", f.writer.Durable(), f.segments()[0].Last)
	}
}
