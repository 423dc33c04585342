// Package keyspace has the keys that the cluster keeps in etcd, and the encoding of their values. docs/formats/registry.md describes each.
// Only registry, continuity and snapshot use it.
package keyspace

import (
	"fmt"
	"slices"
	"strings"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/timeline"
)

// Root begins every key.
const Root = "/tern/"

// The keys, and the prefixes of families of keys.
const (
	ClusterKey  = Root + "cluster"
	SequenceKey = Root + "sequence"

	BootsKey  = Root + "boots"
	DueKey    = Root + "due" // The whole list, from before DuePrefix.
	DuePrefix = Root + "due/"

	BucketKey     = Root + "bucket"
	MarkKey       = Root + "mark"
	OffsiteKey    = Root + "offsite"
	SourcesPrefix = Root + "sources/"

	// A key here, held by the leader's lease, is a Closing.
	ClosingPrefix = Root + "closing/"

	ComplaintsPrefix = Root + "complaints/"

	// A key here holds the wire.LogMark at which a data log was sealed. It outlasts the log's other records.
	EndsPrefix = Root + "ends/"

	// Followed by a table's ID and a drop's. The value is a registry.Drop.
	DropsPrefix = Root + "drops/"

	// Followed by the name of a table that others were restored from. The value is a registry.Departure.
	DeparturesPrefix = Root + "departures/"

	// A key here, followed by a table's ID, is a registry.Erasure.
	ErasuresPrefix = Root + "erasures/"

	EventsPrefix = Root + "events/"

	StoppedPrefix = Root + "stopped/"
	SwapKey       = Root + "swap" // Names the one node that could be on an unconfirmed folder.

	HeldPrefix     = Root + "held/"
	HeldRowsPrefix = Root + "held-rows/"

	// These two begin with ClusterKey, so that one List reads all three at one revision.
	HistoryKey = ClusterKey + "/history"
	// A key here names the current timeline, while that is confirmed. Calls to etcd require it.
	ConfirmedPrefix = ClusterKey + "/confirmed/"
	VotesPrefix     = Root + "votes/"
	// BallotKey holds a timeline.Ballot, and SettledKey the timeline that the last one has settled.
	// They are apart from HistoryKey, whose revision must stay as it is during a timeline.
	BallotKey  = Root + "ballot"
	SettledKey = ClusterKey + "/settled"
	// Followed by the name of a storage node that has objected too late. The value is what it had seen.
	PassedOverPrefix = Root + "passed-over/"
	// This key says why the records may lack files that are needed, until a person has confirmed them.
	DeletesHeldKey = Root + "deletes-held"

	HomeKey = Root + "home"

	InstancesKey = Root + "instances"

	LeaderKey   = Root + "elected"
	SettingsKey = Root + "settings"
	// A key here, held by a master's lease, says that it is running.
	MastersPrefix = Root + "masters/"
	// A key here names a node that is to be emptied.
	DrainingPrefix = Root + "draining/"

	// Followed by a number. The value is random. The key goes with the leader's lease, and is used again until then.
	ReceiptsPrefix = Root + "receipts/"

	// Followed by a storage node's name and a number. The values are the pieces of its saved records.
	OffersPrefix = Root + "offers/"
	// While records are being restored, this key holds where the folder's own had ended.
	RestoringKey = Root + "restoring"
	// This key lists the timelines of the copy that was last restored, which the folder's history lacks.
	RestoredKey = Root + "restored-timelines"
	// This key holds an attempt, from the vote that accepts a loss until a person confirms the recovery.
	AttemptKey = Root + "attempt"

	// This key holds a timestamp beyond all that servers have reserved for imports.
	ReservedKey = Root + "reserved"

	RootsPrefix = Root + "catalog/"

	// Followed by writer, tablet group and Seq, so that a log lists in order.
	SegmentsPrefix = Root + "segments/"
	// A key here holds the Seq of a log's latest segment.
	HeadsPrefix = Root + "heads/"

	// A key here, held by the server's lease, says that it is running.
	ServersPrefix = Root + "servers/"
	// Versions 4 to 7 kept keys here, under the same lease.
	UnsteadyPrefix = Root + "unsteady/"
	// A key here says what has become of an incarnation.
	IncarnationsPrefix = Root + "incarnations/"

	// The revision of this key is the records' stamp, and its value a registry.StampRecord. It begins with ClusterKey, so that it is read with the history.
	StampKey = ClusterKey + "/stamp"

	// Followed by a number. The value is a stampPage.
	PagesPrefix = Root + "stamp-pages/"
	// Followed by the name of a storage node. The value is a pin. A node that has none pins page 0.
	PinsPrefix = Root + "stamp-pins/"
	// This key is written with each page, and outlasts it. Only its revision is used.
	TurnedKey = ClusterKey + "/turned"

	// A key here describes a storage node, running or not.
	StoresPrefix = Root + "stores/"
	// A key here, held by a storage node's lease, says that it is running.
	RunningPrefix = Root + "running/"
	VolumesPrefix = Root + "volumes/"
	// A key here holds a number that a storage node's disk has reached.
	CountsPrefix = Root + "counts/"

	// Followed by a table's name. RoundKey is written once a second while there is any.
	StreamsPrefix = Root + "streams/"
	RoundKey      = Root + "round"

	// Followed by the name of a table that follows another, or has. The first is written twice a second while it does.
	ReplicasPrefix       = Root + "replicas/"
	ReplicaOffsetsPrefix = Root + "replica-offsets/"

	TablesPrefix = Root + "tables/"

	// Followed by writer, tablet group and the name of a storage node.
	TailsPrefix = Root + "tails/"

	// The leading master writes these two together, twice a second. Every server follows the first.
	HorizonKey = Root + "horizon"
	TimeKey    = Root + "time"
	// StepsKey is written with them when there is a new step. It lies under HorizonKey, so one read or watch has both.
	StepsKey = HorizonKey + "/steps"
	// PacesKey is written with them when a server's pace has changed.
	PacesKey = TimeKey + "/paces"
	// TurnKey exists while servers must leave HorizonKey to the leader. It has the leader's lease.
	TurnKey = Root + "turn"

	TokensPrefix = Root + "tokens/"
	// TokensChangedKey is written with every change to the tokens, so that one small
	// read tells a node whether its copy of them is the latest.
	TokensChangedKey = Root + "tokens-changed"

	// EarlierLeaderKey is the LeaderKey of cluster versions 1 and 2.
	EarlierLeaderKey = Root + "leader"
)

// Numbered returns a key that sorts by n.
func Numbered[N ~uint32 | ~uint64](prefix string, n N) string {
	return fmt.Sprintf("%s%020d", prefix, n)
}

// ConfirmedKey exists while a timeline is confirmed.
func ConfirmedKey(id timeline.ID) string { return fmt.Sprintf("%s%016x", ConfirmedPrefix, uint64(id)) }

// EndKey holds the end of an incarnation's data log.
func EndKey(writer ids.Incarnation) string { return Numbered(EndsPrefix, writer) }

var (
	// unsavedKeys are prefixes of keys that are leased, or belong to one timeline or one etcd. A restore leaves them alone.
	unsavedKeys = []string{
		ClusterKey + "/", VotesPrefix, OffersPrefix, RestoringKey, DeletesHeldKey, SequenceKey, EventsPrefix, PagesPrefix, PinsPrefix, ComplaintsPrefix,
		EarlierLeaderKey, LeaderKey, TurnKey, MastersPrefix, ServersPrefix, UnsteadyPrefix,
		RunningPrefix, HeldPrefix, HeldRowsPrefix, ClosingPrefix, ReceiptsPrefix, StoppedPrefix, SwapKey, ReservedKey, BallotKey, ErasuresPrefix,
	}
	// routineKeys are prefixes of keys that may change every second. An older value of one is still true.
	routineKeys = []string{HorizonKey, TimeKey, CountsPrefix, RoundKey, DropsPrefix}
	rosterKeys  = []string{ServersPrefix, IncarnationsPrefix, StoresPrefix, RunningPrefix}
)

func hasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Significant reports whether a change to a key makes a saved copy out of date.
func Significant(key string) bool {
	return Saved(key) && (key == StepsKey || !hasAnyPrefix(key, routineKeys))
}

// InRoster reports whether a key is among those of which every node has one, and which most nodes follow.
func InRoster(key string) bool { return hasAnyPrefix(key, rosterKeys) }

// Saved reports whether a snapshot has a key.
func Saved(key string) bool { return !hasAnyPrefix(key, unsavedKeys) }
