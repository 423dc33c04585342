package bridge

// Peers get the same messages, and one may be far behind. So that it does not write them again, over what has changed since, a bridge
// notes for each peer what it has written. The peer passes over a message only if it finds that very message noted: it leaves none to another.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// A reading is a key and a time. These are the sizes of the hashes of one, and of a message for it.
	readingHashBytes, messageHashBytes = 12, 8
	// maxNoted bounds the messages that are noted for one reading and peer. A peer that is further behind writes them all.
	maxNoted = 1024
	// letterSuffix follows an epoch in the column that has the key of its letter.
	letterSuffix = "?"
)

// account is the ledger's row for one reading.
type account struct {
	// ahead has, by a session's epoch, the hashes of the last messages to have been written, as far as that session has yet to reach them.
	ahead           map[string][][]byte
	written, passed bool   // Some message, by this round.
	last            slot   // The round's last message for the reading.
	hash            []byte // That of last.
}

// pass reports whether a session's next message has been written. If not, it notes that for the peers that get it too.
func (a *account) pass(peers peers, topic string, hash []byte) (done bool) {
	session := peers.own
	if at := slices.IndexFunc(a.ahead[session], func(h []byte) bool { return slices.Equal(h, hash) }); at >= 0 {
		a.ahead[session], a.passed = a.ahead[session][at+1:], true
		return true
	}
	a.ahead[session], a.written = nil, true // This one is written over those, so they must be written again when they come.
	for name, filters := range peers.others {
		if filters.match(topic) {
			noted := append(a.ahead[name], hash)
			a.ahead[name] = noted[max(0, len(noted)-maxNoted):]
		}
	}
	return false
}

// adopt takes over what is noted for the sessions that this one may be, since it has got a message for the reading.
func (a *account) adopt(peers peers) {
	for _, epoch := range peers.continued {
		for _, suffix := range []string{"", letterSuffix} {
			if len(a.ahead[epoch+suffix]) > len(a.ahead[peers.own+suffix]) {
				a.ahead[peers.own+suffix] = a.ahead[epoch+suffix]
			}
			delete(a.ahead, epoch+suffix)
		}
	}
}

// share marks the messages that a peer has written as done, has the others written, and notes those for the peers.
// It must be the session's turn. The session may be nil if there are no peers.
func (s *Session) share(ctx context.Context, peers peers, r round, write func() error) error {
	for m := range r.slots {
		m.done[m.index] = m.message().repeat
	}
	if !peers.mayHaveNotes {
		if err := write(); err != nil {
			return err
		}
		return s.remember(ctx, r)
	}
	type item struct {
		slot
		account *account
		hash    []byte
	}
	var items []item
	accounts := map[string]*account{}
	for m := range r.slots {
		if m.message().Retained || m.message().repeat || errors.Is(m.why[m.index], errLeft) { // The peers do not get the first two.
			continue
		}
		key, hash := s.hashes(m)
		if accounts[key] == nil {
			accounts[key] = &account{ahead: map[string][][]byte{}}
		}
		accounts[key].last, accounts[key].hash = m, hash
		items = append(items, item{m, accounts[key], hash})
	}
	if err := s.bridge.persist(ctx, func() error { return s.load(ctx, accounts) }); err != nil {
		return fmt.Errorf("reading table %s: %w", s.table, err)
	}
	for key, a := range accounts {
		if a.adopt(peers); len(a.ahead)+len(peers.others) == 0 {
			delete(accounts, key) // There is nothing to store.
		}
	}
	for _, i := range items {
		i.done[i.index] = i.account.pass(peers, i.message().Topic, i.hash)
	}
	// A new session has notes of messages from before it began, if a peer has since returned to a backlog. Its first message is none of those.
	if s.opensAfterBacklog() {
		stale := map[*account]bool{}
		for _, i := range items {
			if a := i.account; len(a.ahead[peers.own]) > 0 || stale[a] {
				a.ahead[peers.own], stale[a] = nil, true
				i.done[i.index] = a.pass(peers, i.message().Topic, i.hash)
			}
		}
		if len(stale) < len(accounts) {
			s.endOpening()
		}
	} else if len(accounts) > 0 {
		s.endOpening()
	}
	if err := s.keepDoubtful(ctx, peers.own, accounts); err != nil {
		return err
	}
	before, after, used := changesTo(peers, accounts)
	if err := s.writeAll(ctx, before); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := s.writeAll(ctx, after); err != nil {
		return err
	}
	if err := s.remember(ctx, r); err != nil {
		return err
	}
	// Only now, since the trail must stand in for these notes if the messages come again. A failure must not repeat the round without them.
	_ = s.writeAll(ctx, used)
	return nil
}

var errSuperseded = errors.New(writtenBefore + "another bridge has written it, and then a later message for its reading. " +
	"This letter goes when that one comes here too. If it stays, delete it, or replay with --overwrite")

// keepDoubtful keeps a letter of each message that is passed over while later ones are noted, until those have come.
// If they never do, either the broker has lost them, or the message is a new one with an old value.
func (s *Session) keepDoubtful(ctx context.Context, epoch string, accounts map[string]*account) error {
	letters, column := s.bridge.newLetters(), epoch+letterSuffix
	for _, a := range accounts {
		if key := slices.Concat(a.ahead[column]...); len(key) > 0 && a.passed {
			letters.batch.Add(key, tern.DeleteFamily(letterFamily))
		}
		// A message that was sent or written twice is noted twice, and does not correct itself.
		superseded := slices.ContainsFunc(a.ahead[epoch], func(h []byte) bool { return !slices.Equal(h, a.hash) })
		if delete(a.ahead, column); !superseded || a.last.row().Key == nil {
			continue
		}
		key := append(letterKey(a.last.message()), "#"+epoch...)
		a.ahead[column] = [][]byte{key}
		if err := letters.add(ctx, key, a.last.message(), errSuperseded); err != nil {
			return err
		}
	}
	return letters.flush(ctx)
}

// hashes returns the key of a message's account, and its hash there. A message with no row has an account of its own.
func (s *Session) hashes(m slot) (key string, hash []byte) {
	digest := sha256.New()
	add := func(parts ...[]byte) {
		for _, part := range parts {
			digest.Write(binary.AppendUvarint(nil, uint64(len(part))))
			digest.Write(part)
		}
	}
	row := m.row()
	if add(row.Key, binary.BigEndian.AppendUint64(nil, uint64(row.Timestamp))); row.Key == nil {
		add([]byte(s.bridge.DeadLetters), []byte(m.message().Topic), m.message().Value)
	}
	key = "#" + string(digest.Sum(nil)[:readingHashBytes])
	for _, c := range row.Columns {
		add(c.Name, c.Value)
	}
	return key, digest.Sum(nil)[:messageHashBytes]
}

func (s *Session) load(ctx context.Context, accounts map[string]*account) error {
	if len(accounts) == 0 {
		return nil
	}
	keys := make([][]byte, 0, len(accounts))
	for key := range accounts {
		keys = append(keys, []byte(key))
	}
	for row, err := range s.bridge.Client.Table(s.table).Scan(ctx, tern.Keys(keys...)) {
		if err != nil {
			return err
		}
		for _, c := range row.Cells {
			accounts[string(row.Key)].ahead[string(c.Qualifier)] = slices.Collect(slices.Chunk(slices.Clone(c.Value), messageHashBytes))
		}
	}
	return nil
}

// changesTo returns what to store before the messages are written, what after, and what only uses notes up. The first forgets what is
// about to be written over, in case the bridge gets no further. It also shuts out the late notes of a peer whose turn was ended.
func changesTo(peers peers, accounts map[string]*account) (before, after, used *tern.Batch) {
	before, after, used = new(tern.Batch), new(tern.Batch), new(tern.Batch)
	for key, a := range accounts {
		to := used
		if a.written {
			to = after
			var forget []tern.Mutation
			for _, epoch := range peers.epochs() {
				forget = append(forget, tern.DeleteColumn(wire.RecentFamily, []byte(epoch)))
			}
			before.Add([]byte(key), forget...)
		}
		mutations := []tern.Mutation{tern.DeleteRow()}
		for name, hashes := range a.ahead {
			if len(hashes) > 0 {
				mutations = append(mutations, tern.Put(wire.RecentFamily, []byte(name), tern.ServerTime, slices.Concat(hashes...)))
			}
		}
		to.Add([]byte(key), mutations...)
	}
	return before, after, used
}
