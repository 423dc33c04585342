package store

import (
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// The reserve is the room that clients' writes may not take: an eighth of the
// disk, within these bounds. The least holds a catalog's log and its flush, and the
// most holds the largest compactions of several servers.
const (
	reserveShare    = 8
	minReserveBytes = 8 << 20
	maxReserveBytes = 16 << 30
)

// ampleBytes of room for logs is more than the writes in flight are likely to take. A node
// with that much tells of no limit.
const ampleBytes = 1 << 30

// tableLog is the priority of appends to any log but the catalog's. It is never sent.
const tableLog = storerpc.SystemPriority + 1

// space is a node's room at one moment.
//
// A cluster gets out of being full by flushing, recovering, compacting and writing
// to its catalog, all of which need room first. So a node says that it is full well
// before it is, and gives the rest out by priority.
type space struct {
	size    int64 // What is used, and what could be.
	used    int64
	log     int64 // The part of used that is log.
	flushed int64 // About how much of log has been flushed already.
	largest int64 // The size of the largest sorted file.
}

func (s space) reserve() int64 {
	return min(max(s.size/reserveShare, minReserveBytes), maxReserveBytes)
}

func (s space) free() int64 { return max(0, s.size-s.used) }

// slack counts the log twice, since it is deleted only after it has been flushed.
func (s space) slack() int64 { return s.free() - s.log }

// rewrite is the room that it may take to free that of dropped rows: the rest of their file, which is up to four fifths of it.
func (s space) rewrite() int64 { return s.largest / 5 * 4 }

// full reports whether to ask for no more writes. A node that has done so waits for
// a little more room than that, so as not to change its mind with each file.
func (s space) full(already bool) bool {
	kept := max(s.reserve(), s.rewrite()+s.reserve()/2)
	if already {
		kept += s.reserve() / 4
	}
	return s.slack() < kept
}

// logRoom is how many more bytes the logs of tables may take. Beyond that the node could
// not flush or recover them, so nothing would ever free their room.
func (s space) logRoom() int64 {
	return max(0, s.slack()+s.flushed-s.reserve()/8) / 2
}

// writeRoom is logRoom, less what a rewrite would need once those writes have been flushed. A node that has less
// than a quarter of its reserve to spare for them is full, which is what stops them then.
func (s space) writeRoom() int64 {
	return min(s.logRoom(), max(s.slack()+s.flushed-s.rewrite()-s.reserve()/4, s.reserve()/4))
}

// exhausted reports whether not even a recovery could write. Clients cannot bring that about.
func (s space) exhausted() bool { return s.free() < s.reserve()/16 }

// maxWrite returns registry.Condition.MaxWrite, given what the others were last told.
// It stays a little under writeRoom, so that it need not change with every write.
func (s space) maxWrite(told int64) int64 {
	room := max(s.writeRoom(), 1)
	switch {
	case room >= 2*ampleBytes, told == 0 && room >= ampleBytes:
		return 0
	case told != 0 && told <= room && room <= told*5/4:
		return told
	default:
		return room - room/8
	}
}

// admits reports whether a write of that priority may have the bytes.
func (s space) admits(priority storerpc.Priority, bytes int64) bool {
	switch priority {
	case tableLog:
		return s.logRoom() >= bytes
	case storerpc.SystemPriority:
		return s.free() >= bytes
	case storerpc.Urgent:
		return s.free()-bytes >= s.reserve()/8
	default:
		return s.slack()-bytes >= s.reserve()/4
	}
}

func (s *store) space() space {
	used, log, flushed := s.inventory.bytes()
	return space{size: s.size.Load(), used: used, log: log, flushed: flushed, largest: s.inventory.largestSorted()}
}

// measure asks the file system, which others may be filling too.
func (s *store) measure() error {
	used, _, _ := s.inventory.bytes()
	free, err := s.FS.FreeBytes()
	if err != nil {
		return err
	}
	size := used + free/int64(max(s.Shares, 1))
	if s.Capacity > 0 {
		size = min(size, s.Capacity)
	}
	s.size.Store(size)
	return nil
}

// claimRoom must succeed before each write. Its error is errs.Busy. It borrows the bytes from
// the inventory before it looks, so two writes cannot both take the last room.
func (s *store) claimRoom(priority storerpc.Priority, bytes int) error {
	now := s.space()
	now.used = s.inventory.borrow(int64(bytes)) - int64(bytes)
	told := s.maxWrite.Load()
	if !s.full.Load() && (now.full(false) || now.maxWrite(told) != told) {
		s.changed.Raise()
	}
	if !now.admits(priority, int64(bytes)) {
		s.inventory.borrow(-int64(bytes))
		return errs.New(errs.Busy, "storage node %q is full, with %d of %d bytes used", s.Name, now.used, now.size)
	}
	return nil
}

// growth is the room that a mend has claimed for a segment, until the inventory counts it.
type growth struct {
	store         *store
	priority      storerpc.Priority
	size, claimed int64
}

// claimUpTo must succeed before the segment gets so long. A recovery claims nothing, since it is what frees the room.
func (g *growth) claimUpTo(size int64) error {
	more := size - g.size - g.claimed
	if more <= 0 || g.priority == storerpc.SystemPriority {
		return nil
	}
	err := g.store.claimRoom(g.priority, int(more))
	if err == nil {
		g.claimed += more
	}
	return err
}

func (g *growth) release() { g.store.inventory.borrow(-g.claimed) }
