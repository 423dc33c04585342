package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/terntables/tern/internal/meta/continuity"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/disk"
)

// How far the node has seen the masters' records go is the name of an empty file, like its identity.
// Earlier versions neither write nor read the stamp and its mark at the end.
const seenFormat = "seen.%d.%x.%d.%d.%d.%d"

// pinnedSuffix ends the name unless an earlier version wrote it, which pinned no page of stamps.
const pinnedSuffix = ".pinned"

// bornInfix goes before that file's disk.Origin. It is only ever renamed, so one that has another is a copy.
const bornInfix = ".born-"

func seenName(p timeline.Position, born string) string {
	name := fmt.Sprintf(seenFormat, p.Generation, uint64(p.Timeline), p.Revision, p.Tick, p.Stamp, p.Mark)
	if p.TokensBefore != 0 {
		name += fmt.Sprint(".", p.TokensBefore)
	}
	if born != "" {
		name += bornInfix + born
	}
	return name + pinnedSuffix
}

func birthIn(name string) string {
	_, said, _ := strings.Cut(strings.TrimSuffix(name, pinnedSuffix), bornInfix)
	return said
}

// FollowerConfig returns what a storage node's folder remembers of the masters, and the way to add to that.
// birth returns the disk.Origin of a file of the folder.
func FollowerConfig(folder disk.FS, birth func(name string) string) (continuity.FollowerConfig, error) {
	c := continuity.FollowerConfig{Votes: true}
	current := seenName(c.Seen, "")
	hasBirths := false
	entries, err := folder.List()
	for _, e := range entries {
		if rest, ok := strings.CutPrefix(e.Name, identityPrefix+folderFormat+"."); ok {
			c.Cluster, rest, _ = strings.Cut(rest, ".")
			c.Disk, _, _ = strings.Cut(rest, ".")
			hasBirths = birth(e.Name) != ""
		}
		if !strings.HasPrefix(e.Name, "seen.") {
			continue
		}
		var p timeline.Position
		fields, _ := fmt.Sscanf(e.Name, seenFormat+".%d", &p.Generation, &p.Timeline, &p.Revision, &p.Tick, &p.Stamp, &p.Mark, &p.TokensBefore)
		if fields >= 4 && p.After(c.Seen) {
			c.Seen, c.Unpinned, current = p, !strings.HasSuffix(e.Name, pinnedSuffix), e.Name
		}
	}
	if c.Cluster == "" { // The node stopped before it took part in that cluster.
		c.Seen = timeline.Position{}
	}
	c.Copied = c.Cluster != "" && disk.IsCopy(birthIn(current), birth(current))
	c.Unmarked = hasBirths && birthIn(current) == ""
	slots := &timeSlots{folder: folder}
	c.KeptTime, c.KeepTime = slots.load(), slots.store
	var caughtUp atomic.Bool
	c.CaughtUp = func() { caughtUp.Store(true) }
	c.Remember = func(_ string, p timeline.Position) error { // The cluster is in the folder's identity.
		next := func() string {
			if (c.Copied || c.Unmarked) && !caughtUp.Load() { // It is still in doubt if it restarts.
				return seenName(p, birthIn(current))
			}
			return seenName(p, birth(current))
		}
		name := next()
		err := folder.Rename(current, name)
		if errors.Is(err, fs.ErrNotExist) { // The file must exist before its name can say where it is from.
			if err = touch(folder, current, nil); err == nil {
				name = next()
				err = folder.Rename(current, name)
			}
		}
		if err != nil {
			return err
		}
		current = name
		return folder.SyncNames()
	}
	return c, err
}
