package wal_test

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/store/storetest"
	"github.com/terntables/tern/internal/storage/wal"
)

// B110. The segment's volume has moved. Two of its new members have empty disks, and the third, which has the file, is still starting.
func TestBugWipedMembersVouchForADeletedSegment(t *testing.T) {
	f := start(t, 6, 0)
	members := killMembersOfMovedSegment(f)
	for _, n := range members[1:] {
		n.Disk = disk.NewMemory()
		n.Start()
	}
	if forgotten, err := wal.ForgetDeleted(f.ctx, f.Registry, f.Client(), f.log.Writer); forgotten > 0 {
		t.Errorf("%d segments were forgotten, and the error is %v", forgotten, err)
	}
}

// B110. All three new members answer, since they have started before their disks were mounted.
func TestBugMembersOnEmptyFoldersVouchForADeletedSegment(t *testing.T) {
	f := start(t, 6, 0)
	for _, n := range killMembersOfMovedSegment(f) {
		n.Disk = disk.NewMemory()
		n.Start()
	}
	if forgotten, err := wal.ForgetDeleted(f.ctx, f.Registry, f.Client(), f.log.Writer); forgotten > 0 || err == nil {
		t.Errorf("%d segments were forgotten, and the error is %v", forgotten, err)
	}
}

// killMembersOfMovedSegment makes a segment whose recorded holders are not the nodes that have it, and kills those that do.
func killMembersOfMovedSegment(f *fixture) (members []*storetest.Node) {
	f.write(10)
	f.declareDead()
	seg := f.segments()[0]
	var former []registry.Holder
	for _, n := range f.Nodes {
		record, err := f.Registry.Store(f.ctx, n.Name)
		f.must(err)
		if slices.ContainsFunc(seg.Holders[:], func(h registry.Holder) bool { return h.Name == n.Name }) {
			members = append(members, n)
		} else {
			former = append(former, registry.Holder{Name: record.Name, Disk: record.Disk, Run: record.Run})
		}
	}
	copy(seg.Holders[:], former)
	f.endRecordsAt(seg)
	for _, n := range members {
		n.Kill()
	}
	return members
}
