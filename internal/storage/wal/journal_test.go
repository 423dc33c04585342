package wal_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/journal"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// journaled is a log of eleven records, of which the second node lacks the last. The registry knows nothing of that one.
type journaled struct {
	*fixture
	name storefmt.Name
	last journal.Record
}

func startJournaled(t *testing.T) *journaled {
	f := start(t, 3, large)
	f.write(10)
	f.settle()
	j := &journaled{fixture: f, name: storefmt.Segment(f.segments()[0].File, f.log.Group), last: journal.Record{Offset: f.writer.BytesAfter(0)}}
	f.etcd.down.Store(true)
	f.Nodes[1].Freeze()
	f.write(1)
	harmLogs(f.Nodes[0], func(data []byte) []byte { j.last.Data = data[j.last.Offset:]; return data })
	return j
}

// moveLastToJournal leaves the first node's disk as a power cut would if a journal had committed the last record.
func (j *journaled) moveLastToJournal(before ...func(journal.ID) []byte) *journal.Writer {
	n := j.Nodes[0]
	harmLogs(n, func(data []byte) []byte { return data[:j.last.Offset] })
	harmMarks(n, func([]byte) []byte { return nil })
	w, err := journal.Create(n.Disk.Mount())
	j.must(err)
	for _, records := range before {
		j.must(w.Write(records(w.ID)))
	}
	j.must(errors.Join(w.Write(w.ID.AppendRecord(nil, j.name, j.last)), w.Mark(journal.Lengths{j.name: j.end()})))
	return w
}

func (j *journaled) end() int64 { return j.last.Offset + int64(len(j.last.Data)) }

func (j *journaled) harm(suffix string, harm func([]byte)) {
	j.Nodes[0].Disk.Damage(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, suffix) {
			harm(data)
		}
		return data
	})
}

// failReads has the first node's reads fail from its next start, until cure is called.
func (j *journaled) failReads(fails func(name string, at int64) bool) (cure func()) {
	var cured atomic.Bool
	j.Nodes[0].Wrap = func(folder disk.FS) disk.FS {
		return patchyDisk{folder, func(name string, at int64) bool { return !cured.Load() && fails(name, at) }}
	}
	return func() { cured.Store(true) }
}

type patchyDisk struct {
	disk.FS
	fails func(name string, at int64) bool
}

type patchyFile struct {
	disk.File
	fails func(at int64) bool
}

func (d patchyDisk) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return patchyFile{f, func(at int64) bool { return d.fails(name, at) }}, err
}

func (f patchyFile) ReadAt(p []byte, at int64) (int, error) {
	if f.fails(at) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func inJournal(name string, _ int64) bool { return strings.HasPrefix(name, "journal-") }

func (j *journaled) sealsWithTheThirdNode() {
	j.Nodes[2].Start()
	j.eventually(j.trySeal)
	j.checkLog()
}

func TestATailThatOnlyAJournalHasIsKept(t *testing.T) {
	for name, fails := range map[string]func(string, int64) bool{
		"both files": inJournal,
		"records":    func(name string, _ int64) bool { return strings.HasSuffix(name, ".logs") },
	} {
		t.Run(name, func(t *testing.T) {
			j := startJournaled(t)
			cure := j.failReads(fails)
			j.cutPowerForGood(func() { j.moveLastToJournal() })
			record, err := j.Registry.Store(j.ctx, j.Nodes[0].Name)
			j.must(err)
			keep := func() error {
				request := &storerpc.KeepTailRequest{To: storerpc.NodeOf(record).To, Name: j.name, Last: 10, Bytes: j.last.Offset}
				reply, err := storerpc.KeepTail.Call(j.ctx, j.Pool, record.Addr, request)
				if err == nil && (!reply.Kept || reply.Records != 1) {
					t.Fatalf("the node says %+v", reply)
				}
				return err
			}
			j.wantKind(keep(), errs.Unknown)
			cure()
			j.eventually(keep)
		})
	}
}

func TestADamagedJournalWhoseMarkIsDamagedTooCountsAsALoss(t *testing.T) {
	for name, harm := range map[string]func([]byte){
		"zeros":          func(mark []byte) { clear(mark) },
		"the later slot": func(mark []byte) { mark[0] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			j := startJournaled(t)
			j.cutPowerForGood(func() {
				j.moveLastToJournal()
				j.harm(".logs", func(data []byte) { data[bytes.Index(data, j.last.Data)] ^= 1 })
				j.harm(".marks", harm)
			})
			for range 2 {
				j.wantKind(j.trySeal(), errs.Corrupt)
				bootOn(j.Nodes[0], j.Nodes[0].Disk)
			}
			j.sealsWithTheThirdNode()
		})
	}
}

func TestAJournalIsKeptThoughAllThatCanBeReadOfItIsDeleted(t *testing.T) {
	j := startJournaled(t)
	cure := j.failReads(func(name string, at int64) bool {
		return strings.HasSuffix(name, ".marks") || inJournal(name, at) && at > 0
	})
	ofDeleted := func(id journal.ID) []byte {
		return id.AppendRecord(nil, storefmt.Segment(ids.File{Volume: 1, Writer: 1 << 40}, j.log.Group), journal.Record{Data: make([]byte, 200<<10)})
	}
	j.cutPowerForGood(func() { j.moveLastToJournal(ofDeleted, ofDeleted) })
	if j.trySeal() == nil {
		t.Fatal("the log is sealed without its last record")
	}
	cure()
	j.eventually(j.trySeal)
	j.checkLog()
}

func TestAJournalWithoutAMarkOutlastsASegmentThatIsMovedAway(t *testing.T) {
	for name, harm := range map[string]func(*journaled) (cure func()){
		"damaged":    func(j *journaled) func() { j.harm(".marks", func(mark []byte) { clear(mark) }); return func() {} },
		"unreadable": func(j *journaled) func() { return j.failReads(inJournal) },
	} {
		t.Run(name, func(t *testing.T) {
			j := startJournaled(t)
			n := j.Nodes[0]
			rename := func(from, to string) {
				folder, file := n.Disk.Mount(), j.name.String()
				mark := strings.Replace(file, ".log", ".mark", 1)
				j.must(errors.Join(folder.Rename(file+from, file+to), folder.Rename(mark+from, mark+to), folder.SyncNames()))
			}
			var cure func()
			j.cutPowerForGood(func() {
				j.moveLastToJournal()
				cure = harm(j)
				rename("", ".away")
			})
			n.Kill()
			cure()
			rename(".away", "")
			n.Start()
			j.eventually(j.trySeal)
			j.checkLog()
		})
	}
}

// A power cut has saved a record of the last commit, but not the one before. A repair finds only copies that are short.
func TestAReplayLeavesNoHole(t *testing.T) {
	j := startJournaled(t)
	j.cutPowerForGood(func() {
		w := j.moveLastToJournal()
		j.must(w.Write(w.ID.AppendRecord(nil, j.name, journal.Record{Offset: j.end() + 100, Data: []byte("never acknowledged")})))
	})
	entries, err := j.Nodes[0].Disk.Mount().List()
	if j.must(err); !slices.Contains(entries, disk.Entry{Name: j.name.String(), Bytes: j.end()}) {
		t.Errorf("the node has %v, and the segment %d bytes", entries, j.end())
	}
}
