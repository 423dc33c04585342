package journal

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const testID ID = 0x0123456789abcdef

var (
	segment = storefmt.Segment(ids.File{Volume: 3, Writer: 7, Seq: 12}, 1)
	three   = []Record{{0, []byte("first")}, {5, []byte("second")}, {11, []byte("third")}}
)

func encode(id ID, records []Record) (data []byte) {
	for _, r := range records {
		data = id.AppendRecord(data, segment, r)
	}
	return data
}

func same(a, b Record) bool { return a.Offset == b.Offset && bytes.Equal(a.Data, b.Data) }

func TestGoldenFiles(t *testing.T) {
	records, whole := testID.decodeRecords(testkit.Golden(t, "testdata/"+testID.String(), encode(testID, three)))
	lengths := Lengths{}
	testID.decodeSlot(testkit.Golden(t, "testdata/"+testID.markName(), testID.appendSlot(nil, Lengths{segment: 16})), lengths)
	if !whole || len(records) != 1 || !slices.EqualFunc(records[segment], three, same) || !maps.Equal(lengths, Lengths{segment: 16}) {
		t.Errorf("read %v and %v", records, lengths)
	}
}

func TestDamageCostsOnlyTheRecordThatItTouches(t *testing.T) {
	sound := encode(testID, three)
	for at := range sound {
		damaged, hit := slices.Clone(sound), 0
		for damaged[at] ^= 0x41; len(encode(testID, three[:hit+1])) <= at; {
			hit++
		}
		if got, whole := testID.decodeRecords(damaged); whole || !slices.EqualFunc(got[segment], slices.Concat(three[:hit], three[hit+1:]), same) {
			t.Fatalf("with byte %d damaged, read %v", at, got)
		}
	}
}

// A client may store the bytes of another journal, and the header before them may be damaged.
func TestDataDoesNotPassForARecord(t *testing.T) {
	data := encode(testID, []Record{{0, encode(testID+1, three)}})
	data[0] = 0
	if got, _ := testID.decodeRecords(data); len(got) != 0 {
		t.Errorf("read %v", got)
	}
}

func TestATornMarkLeavesTheOneBefore(t *testing.T) {
	memory := disk.NewMemory()
	w, err := Create(memory.Mount())
	testkit.Check(t, err)
	for _, r := range three {
		testkit.Check(t, w.Write(encode(w.ID, []Record{r})))
		testkit.Check(t, w.Mark(Lengths{segment: r.Offset + int64(len(r.Data))}))
	}
	memory.Crash(nil)
	memory.Damage(func(name string, data []byte) []byte {
		if name == w.ID.markName() {
			data[slotHeaderBytes+placeBytes-1] ^= 1
		}
		return data
	})
	got, err := Read(memory.Mount(), w.ID)
	testkit.Check(t, err)
	testkit.Equal(t, "the length", got.Lengths[segment], 11)
	if got.Unbounded || !slices.EqualFunc(got.Records[segment], three, same) {
		t.Errorf("read %+v", got)
	}
}

func TestATornFirstCommitIsNoDamage(t *testing.T) {
	folder := disk.NewMemory().Mount()
	w, err := Create(folder)
	testkit.Check(t, err)
	testkit.Check(t, w.Write(encode(w.ID, three)[:headerBytes+1]))
	if got, err := Read(folder, w.ID); err != nil || got.Unbounded {
		t.Errorf("read %+v, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(testID, three))
	f.Add(testID.appendSlot(nil, Lengths{segment: 16}))
	f.Fuzz(func(t *testing.T, data []byte) {
		testID.decodeSlot(data, Lengths{})
		all, _ := testID.decodeRecords(data)
		for name, records := range all {
			for _, r := range records {
				if !bytes.Contains(data, testID.AppendRecord(nil, name, r)) {
					t.Errorf("read %v, which is not there", r)
				}
			}
		}
	})
}
