package offsite

import (
	"fmt"
	"math"
	"os"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/access"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
)

func between(start, end string) keys.Range { return keys.Range{Start: []byte(start), End: []byte(end)} }

func goldenOpens[T Point | Part](t *testing.T, name string, want *T) {
	stored := testkit.Golden(t, "testdata/"+name+"-3", Encode(want))
	ofVersion6, err := os.ReadFile("testdata/" + name)
	testkit.Check(t, err)
	ofVersion7, err := os.ReadFile("testdata/" + name + "-2")
	testkit.Check(t, err)
	for _, object := range [][]byte{stored, ofVersion6, ofVersion7} {
		if got, err := Decode[T](object); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("the golden %s of format %d is %+v, and not %+v: %v", name, object[len(magic)-1], got, want, err)
		}
	}
	for i := range stored {
		damaged := slices.Clone(stored)
		damaged[i] ^= 1
		for _, object := range [][]byte{damaged, stored[:i]} {
			if _, err := Decode[T](object); !errs.Is(err, errs.Corrupt) {
				t.Fatalf("a %s that is damaged or cut at byte %d gives %v", name, i, err)
			}
		}
	}
}

func TestStoredPointsAndPartsOpenAndDamageIsFound(t *testing.T) {
	goldenOpens(t, "point", &Point{
		OffsitePoint: wire.OffsitePoint{Began: 1, Ended: 2, Tablets: 3}, Cluster: "C",
		Tables:   []schema.Table{{ID: 7, Name: "t", Version: 1, Families: schema.Families{{Name: "f", Born: 1}}}},
		Tokens:   []registry.Token{{Token: access.Token{Name: "reader"}, Hash: access.HashOf("secret")}},
		Settings: wire.Settings{TabletBytes: 9}, Instances: wire.Instances{Names: []string{"i"}},
		Time:      clock.Record{Run: 5, History: clock.History{Steps: []clock.Step{{Kind: clock.Move, Run: 4, Offset: 6}}}},
		FirstTime: clock.Record{Run: 3},
		Parts:     []Object{{Kind: Parts, Writer: 4, Seq: 5}}, Sources: []Source{{ids.FirstOffsite, "s3://far/x", "pins/p"}},
	})
	goldenOpens(t, "part", &Part{
		Tablets: []Tablet{{Span: Span{Table: 7, Range: between("a", "b")}, After: 3, Row: RowRef{Pack: Object{Kind: Rows, Writer: 4, Seq: 6}, Offset: 1, Length: 2, Sum: 3}}},
		Through: 8, Log: []Chunk{{Object: Object{Kind: Logs, Writer: 4, Seq: 7}, First: 2, Last: 9}},
	})
}

func TestAStoredChunkHasTheRecordsOfTablesUpToItsEnd(t *testing.T) {
	w := newChunkWriter(Object{Kind: Logs, Writer: 4, Seq: 7}, 10)
	for _, record := range []string{"\x01\x07\x00first", "\x01\x01\x00a catalog row", "\x01\x07\x00second", "\x01\x07\x00late"} {
		w.Add([]byte(record))
	}
	stored := testkit.Golden(t, "testdata/chunk", w.Finish())
	read := func(c Chunk) (found string, _ error) {
		err := c.Records(stored, func(p ids.Position, record []byte) error { found += fmt.Sprintf("%d %s;", p, record[3:]); return nil })
		return found, err
	}
	found, err := read(Chunk{Object: w.Object, First: 11, Last: 13})
	testkit.Check(t, err)
	testkit.Equal(t, "the records", found, "11 first;13 second;")
	for _, wrong := range []Chunk{{Object: w.Object, First: 11, Last: 15}, {Object: Object{Seq: 8}, First: 11, Last: 13}} {
		if _, err := read(wrong); !errs.Is(err, errs.Corrupt) {
			t.Errorf("as %+v, it gives %v", wrong, err)
		}
	}
}

func TestNames(t *testing.T) {
	f := ids.File{Volume: 3, Writer: 4, Seq: 5}
	parsed, ok := ParseObject(files.OffsiteName(f))
	testkit.Equal(t, "a file's object", ok && parsed == FileObject(f), true)
	for _, foreign := range []string{"probe", "files/4-05", "files/4-5.bak", "other/4-5", "logs/4"} {
		if _, ok := ParseObject(foreign); ok {
			t.Errorf("%s would be collected", foreign)
		}
	}
	volume, part := ids.ImportedLog(ids.FirstOffsite+9, 600).ImportedFrom()
	testkit.Equal(t, "an imported log", fmt.Sprint(volume, part), "2000000009 600")
}

func TestCoverTakesEachKeyOnceAndFindsTheGaps(t *testing.T) {
	var taken []keys.Range
	ranges := []keys.Range{between("f", "h"), between("b", "c"), between("b", "d"), between("c", "e"), between("g", "h")}
	gaps := Cover(ranges, func(r keys.Range) keys.Range { return r }, func(_, r keys.Range) { taken = append(taken, r) })
	testkit.Equal(t, "the pieces", fmt.Sprint(taken), fmt.Sprint([]keys.Range{between("b", "d"), between("d", "e"), between("f", "h")}))
	testkit.Equal(t, "the gaps", fmt.Sprint(gaps), fmt.Sprint([]keys.Range{between("", "b"), between("e", "f"), between("h", "")}))
}

func FuzzSealedObjects(f *testing.F) {
	for _, name := range []string{"point", "part", "chunk"} {
		stored, err := os.ReadFile("testdata/" + name)
		testkit.Check(f, err)
		body, err := unseal(stored)
		testkit.Check(f, err)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		object := seal(appendFrame(nil, body))
		_, ofPoint := Decode[Point](object)
		_, ofPart := Decode[Part](object)
		ofChunk := Chunk{Object: Object{Seq: 7}, First: 1, Last: 4}.Records(object, func(ids.Position, []byte) error { return nil })
		for _, err := range []error{ofPoint, ofPart, ofChunk} {
			if err != nil && !errs.Is(err, errs.Corrupt) {
				t.Error(err)
			}
		}
	})
}

// B1143. It measures what is allocated, which does not depend on when the collector runs.
func TestBugAChunkIsUnpackedInSquareTime(t *testing.T) {
	const frames = 128
	var object []byte
	for range frames {
		object = appendFrame(object, make([]byte, frameBytes))
	}
	object = seal(object)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	body, err := unseal(object)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || len(body) != frames*frameBytes || allocated > 16*frames*frameBytes {
		t.Errorf("%d bytes were unpacked with %d allocated: %v", len(body), allocated, err)
	}
}

// A cluster has under 250,000 tables, and their offsets have only so much room.
func TestTheLargestPointIsReadBack(t *testing.T) {
	testkit.Slow(t)
	const tables, partitions = 250_000, 1000
	point := &Point{Tables: make([]schema.Table, tables)}
	position := schema.Position{Partition: math.MaxInt32, Next: math.MaxInt64, Epoch: math.MaxInt32}
	offsets := schema.Offsets{Feeds: []schema.FeedOffsets{{Positions: slices.Repeat(schema.Positions{position}, partitions)}}}
	last := 0
	for ; schema.RoomForOffsets(offsets.Weight(), last*offsets.Weight()); last++ {
		point.Tables[last].Offsets = offsets
	}
	read, err := Decode[Point](Encode(point))
	if testkit.Check(t, err); len(read.Tables) != tables || !reflect.DeepEqual(read.Tables[last-1].Offsets, offsets) {
		t.Errorf("%d tables are read, or their offsets differ", len(read.Tables))
	}
}
