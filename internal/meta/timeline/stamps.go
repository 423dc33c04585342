package timeline

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// An outside etcd may be restored while servers run. Their next stamps pass the revision of those that were lost, so to
// compare revisions shows nothing. The records therefore say which stamps they have had, and a node looks for its own.
//
// They cannot list all stamps, so they also list each writer's last. A writer adds a stamp only to records that have
// its previous one, and otherwise becomes a new writer. So records that have a writer's stamp have all its earlier ones.

const (
	// RecentStamps is how many stamps the records list. They take about 5 bytes each, and storage nodes read them once a second.
	RecentStamps = 512
	// RecentWriters is how many writers they list. Each takes about 12 bytes.
	RecentWriters = 512
	// listedTimelines is how many of the ended timelines keep their lists.
	listedTimelines = 8
)

// Mark is a random number that tells a stamp from another of the same revision. Zero is unknown.
// Its low bits are the stamp's own, and the rest its writer's.
type Mark uint64

const ownBits = 16

// NewMark returns the Mark of a new writer's first stamp.
func NewMark() Mark { return (Mark(1+rand.Uint32N(math.MaxUint32)) << ownBits).Next() }

// Next returns the Mark of the same writer's next stamp.
func (m Mark) Next() Mark { return m.writer()<<ownBits | (1 + rand.N[Mark](1<<ownBits-1)) }

func (m Mark) writer() Mark { return m >> ownBits }
func (m Mark) own() Mark    { return m & (1<<ownBits - 1) }

// Quiet says in which revisions no stamp was written. A node that has a stamp from one of them knows of lost records.
type Quiet struct {
	// After and Through bound the timeline's longest run of such revisions. A restore that raises the revision by much leaves one.
	After, Through int64
	// Recent has every stamp from some revision on: in base64, pairs of varints, the rise in revision and the Mark's own bits.
	Recent string `json:",omitzero"`
	// Writers has the last stamp, with its whole Mark, of all that have written one after the revision Unlisted.
	Writers  string `json:",omitzero"`
	Unlisted int64  `json:",omitzero"`
	// Page counts the copies of the list that have been filed, and Filed is the revision of the last. Earlier versions drop both.
	Page  uint64 `json:",omitzero"`
	Filed int64  `json:",omitzero"`
}

type listedStamp struct {
	revision int64
	mark     Mark
}

// decodeStamps returns nothing for a list that it cannot read.
func decodeStamps(list string) (stamps []listedStamp) {
	rest, err := base64.RawStdEncoding.DecodeString(list)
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

func encodeStamps(stamps []listedStamp) string {
	var encoded []byte
	var before int64
	for _, s := range stamps {
		encoded = binary.AppendUvarint(encoded, uint64(s.revision-before))
		encoded = binary.AppendUvarint(encoded, uint64(s.mark))
		before = s.revision
	}
	return base64.RawStdEncoding.EncodeToString(encoded)
}

// With returns q with the stamp that follows those in it.
func (q Quiet) With(revision int64, mark Mark) Quiet {
	stamps, writers := decodeStamps(q.Recent), decodeStamps(q.Writers)
	if slices.ContainsFunc(stamps, func(s listedStamp) bool { return s.revision >= revision }) {
		stamps, writers = nil, nil // A recovery has taken the revision back.
	}
	if len(writers) == 0 && q.Recent != "" {
		q.Unlisted = revision - 1
	}
	stamps = append(stamps, listedStamp{revision, mark.own()})
	writers = slices.DeleteFunc(writers, func(s listedStamp) bool { return s.mark.writer() == mark.writer() })
	writers = append(writers, listedStamp{revision, mark})
	if extra := len(writers) - RecentWriters; extra > 0 {
		q.Unlisted, writers = writers[extra-1].revision, writers[extra:]
	}
	q.Recent, q.Writers = encodeStamps(stamps[max(len(stamps)-RecentStamps, 0):]), encodeStamps(writers)
	return q
}

// Turned returns q, whose last stamp has a revision, ready for another. It reports whether q must be filed with that
// stamp, as the page q.Page, since the list could otherwise forget a stamp that is on no page.
func (q Quiet) Turned(revision int64) (_ Quiet, file bool) {
	if q.Filed < q.Unlisted || q.Filed > revision { // An earlier version or a recovery has broken the series.
		q.Filed = revision
	}
	if writers := decodeStamps(q.Writers); len(writers) >= RecentWriters && writers[0].revision > q.Filed {
		q.Page, q.Filed, file = q.Page+1, revision, true
	}
	return q, file
}

// UncountedSince reports whether q has no count of pages, and more than one may have been filed since the stamp of a revision.
// An earlier version drops the count also from another's stamp that it only hands on.
func (q Quiet) UncountedSince(revision int64) bool {
	if q.Filed != 0 {
		return false
	}
	writers := decodeStamps(q.Writers)
	return len(writers) >= RecentWriters && writers[0].revision > revision
}

// Forgets reports whether a node's stamp is too old for the list.
func (q Quiet) Forgets(seen Position) bool { return seen.Mark != 0 && seen.Stamp <= q.Unlisted }

// LastMark returns that of the latest stamp.
func (q Quiet) LastMark() Mark {
	writers := decodeStamps(q.Writers)
	if len(writers) == 0 {
		return 0
	}
	return writers[len(writers)-1].mark
}

// IsWritersLast reports whether the records have a stamp, and no later one of its writer.
func (q Quiet) IsWritersLast(revision int64, mark Mark) bool {
	return slices.Contains(decodeStamps(q.Writers), listedStamp{revision, mark})
}

// Excludes reports whether the records have passed the revision of a node's stamp, and are known not to have had it.
func (q Quiet) Excludes(seen Position) bool {
	if q.After < seen.Stamp && seen.Stamp <= q.Through || q.lacksWriter(seen) {
		return true
	}
	for i, s := range decodeStamps(q.Recent) { // This also shows a writer whose memory went back with the records.
		if s.revision == seen.Stamp {
			return s.mark != seen.Mark.own() && s.mark != 0 && seen.Mark != 0
		}
		if s.revision > seen.Stamp {
			return i > 0
		}
	}
	return false
}

// lacksWriter reports whether the records have stamps from the revision of a node's on, but none by its writer.
func (q Quiet) lacksWriter(seen Position) bool {
	since := slices.DeleteFunc(decodeStamps(q.Writers), func(s listedStamp) bool { return s.revision < seen.Stamp })
	return seen.Mark.writer() != 0 && seen.Stamp > q.Unlisted && len(since) > 0 &&
		!slices.ContainsFunc(since, func(s listedStamp) bool { return s.mark.writer() == seen.Mark.writer() })
}
