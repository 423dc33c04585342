package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/disk"
)

// How far the node has seen the masters' records go is the name of an empty file, like its identity.
// Earlier versions neither write nor read the stamp and its mark at the end.
const seenFormat = "seen.%d.%x.%d.%d.%d.%d"

// pinnedSuffix ends the name unless an earlier version wrote it, which pinned no page of stamps.
const pinnedSuffix = ".pinned"

// bornInfix goes before the time at which that file was made. It is only ever renamed, so one that was made at another time is a copy.
const bornInfix = ".born-"

func seenName(p timeline.Position, born string) string {
	name := fmt.Sprintf(seenFormat, p.Generation, uint64(p.Timeline), p.Revision, p.Tick, p.Stamp, p.Mark)
	if born != "" {
		name += bornInfix + born
	}
	return name + pinnedSuffix
}

// isCopy reports whether the file of a name was made at another time than the name says. If either is unknown, it is not.
func isCopy(name, born string) bool {
	said := birthIn(name)
	return said != "" && born != "" && said != born
}

func birthIn(name string) string {
	_, said, _ := strings.Cut(strings.TrimSuffix(name, pinnedSuffix), bornInfix)
	return said
}

// FollowerConfig returns what a storage node's folder remembers of the masters, and the way to add to that.
// birth returns when a file of the folder was made, or "" if that is unknown.
func FollowerConfig(folder disk.FS, birth func(name string) string) (registry.FollowerConfig, error) {
	c := registry.FollowerConfig{Votes: true}
	current := seenName(c.Seen, "")
	entries, err := folder.List()
	for _, e := range entries {
		if rest, ok := strings.CutPrefix(e.Name, identityPrefix+folderFormat+"."); ok {
			c.Cluster, _, _ = strings.Cut(rest, ".")
		}
		var p timeline.Position
		fields, _ := fmt.Sscanf(e.Name, seenFormat, &p.Generation, &p.Timeline, &p.Revision, &p.Tick, &p.Stamp, &p.Mark)
		if fields >= 4 && p.After(c.Seen) {
			c.Seen, c.Unpinned, current = p, !strings.HasSuffix(e.Name, pinnedSuffix), e.Name
		}
	}
	if c.Cluster == "" { // The node stopped before it took part in that cluster.
		c.Seen = timeline.Position{}
	}
	c.Copied = c.Cluster != "" && isCopy(current, birth(current))
	var caughtUp atomic.Bool
	c.CaughtUp = func() { caughtUp.Store(true) }
	c.Remember = func(_ string, p timeline.Position) error { // The cluster is in the folder's identity.
		born := birth(current)
		if c.Copied && !caughtUp.Load() { // It is still a copy if it restarts.
			born = birthIn(current)
		}
		next := seenName(p, born)
		err := folder.Rename(current, next)
		if errors.Is(err, fs.ErrNotExist) {
			err = touch(folder, next, nil)
		}
		if err != nil {
			return err
		}
		current = next
		return folder.SyncNames()
	}
	return c, err
}
