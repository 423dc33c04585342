package timeline

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// An outside etcd may be restored while servers run. Their next stamps pass the revision of those that were lost, so to
// compare revisions shows nothing. The records therefore say which stamps they have had, and a node looks for its own.

const (
	// RecentStamps is how many stamps the records list. They take about 5 bytes each, and storage nodes read them once a second.
	RecentStamps = 512
	// listedTimelines is how many of the ended timelines keep their lists.
	listedTimelines = 8
)

// Mark is a random number that tells a stamp from another of the same revision. Zero is unknown.
type Mark uint16

// Quiet says in which revisions no stamp was written. A node that has a stamp from one of them knows of lost records.
type Quiet struct {
	// After and Through bound the timeline's longest run of such revisions. A restore that raises the revision by much leaves one.
	After, Through int64
	// Recent has every stamp from some revision on: in base64, pairs of varints, the rise in revision and the Mark.
	Recent string `json:",omitzero"`
}

type listedStamp struct {
	revision int64
	mark     Mark
}

// recent returns nothing for a list that it cannot read.
func (q Quiet) recent() (stamps []listedStamp) {
	rest, err := base64.RawStdEncoding.DecodeString(q.Recent)
	if err != nil {
		return nil
	}
	for revision := int64(0); len(rest) > 0; {
		rise, n := binary.Uvarint(rest)
		mark, m := binary.Uvarint(rest[max(n, 0):])
		if n <= 0 || m <= 0 {
			return nil
		}
		revision += int64(rise)
		stamps = append(stamps, listedStamp{revision, Mark(mark)})
		rest = rest[n+m:]
	}
	return stamps
}

// With returns q with the stamp that follows those in it.
func (q Quiet) With(revision int64, mark Mark) Quiet {
	stamps := q.recent()
	if slices.ContainsFunc(stamps, func(s listedStamp) bool { return s.revision >= revision }) {
		stamps = nil // A recovery has taken the revision back.
	}
	stamps = append(stamps, listedStamp{revision, mark})
	var encoded []byte
	var before int64
	for _, s := range stamps[max(len(stamps)-RecentStamps, 0):] {
		encoded = binary.AppendUvarint(encoded, uint64(s.revision-before))
		encoded = binary.AppendUvarint(encoded, uint64(s.mark))
		before = s.revision
	}
	q.Recent = base64.RawStdEncoding.EncodeToString(encoded)
	return q
}

// LastMark returns that of the latest stamp.
func (q Quiet) LastMark() Mark {
	stamps := q.recent()
	if len(stamps) == 0 {
		return 0
	}
	return stamps[len(stamps)-1].mark
}

// Excludes reports whether the records have passed the revision of a node's stamp, and are known not to have had it.
func (q Quiet) Excludes(seen Position) bool {
	if q.After < seen.Stamp && seen.Stamp <= q.Through {
		return true
	}
	for i, s := range q.recent() {
		if s.revision == seen.Stamp {
			return s.mark != seen.Mark && s.mark != 0 && seen.Mark != 0
		}
		if s.revision > seen.Stamp {
			return i > 0
		}
	}
	return false
}
