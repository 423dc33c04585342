package bridge

// Peers get the same messages, and one may be far behind. So that it does not write them again, over what has changed since, a bridge
// notes for each peer what it has written. The peer passes over a message only if it finds that very message noted: it leaves none to another.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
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
)

// account is the ledger's row for one reading.
type account struct {
	// ahead has, by a session's epoch, the hashes of the last messages to have been written, as far as that session has yet to reach them.
	ahead   map[string][][]byte
	written bool // By this round.
	doubted bool // The session's notes are not of its own messages.
}

// pass reports whether a session's next message has been written. If not, it notes that for the peers that get it too.
func (a *account) pass(peers peers, topic string, hash []byte) (done bool) {
	session := peers.own
	if at := slices.IndexFunc(a.ahead[session], func(h []byte) bool { return slices.Equal(h, hash) }); at >= 0 {
		a.ahead[session] = a.ahead[session][at+1:]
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

// share marks the messages that a peer has written as done, has the others written, and notes those for the peers.
// It must be the session's turn. The session may be nil if there are no peers.
func (s *Session) share(ctx context.Context, peers peers, r round, write func() error) error {
	for m := range r.slots {
		m.done[m.index] = m.message().repeat
	}
	if len(peers.others) == 0 {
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
		if m.message().Retained || m.message().repeat { // The peers do not get these.
			continue
		}
		key, hash := s.hashes(m)
		if accounts[key] == nil {
			accounts[key] = &account{ahead: map[string][][]byte{}}
		}
		items = append(items, item{m, accounts[key], hash})
	}
	if err := s.bridge.persist(ctx, func() error { return s.load(ctx, accounts) }); err != nil {
		return fmt.Errorf("reading table %s: %w", s.table, err)
	}
	for _, i := range items {
		i.done[i.index] = i.account.pass(peers, i.message().Topic, i.hash)
	}
	// Notes that are left over are of later messages. Those follow in a backlog. Otherwise the session
	// will never get them, and what it has got may be a new message with an old value.
	for _, i := range items {
		if a := i.account; len(items) < backlogMessages && (len(a.ahead[peers.own]) > 0 || a.doubted) {
			if !s.bridge.gathered {
				return errGather
			}
			a.ahead[peers.own], a.doubted = nil, true
			i.done[i.index] = a.pass(peers, i.message().Topic, i.hash)
		}
	}
	before, after, used := changesTo(peers, accounts)
	if err := s.bridge.writeAll(ctx, s.table, before); err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err := s.bridge.writeAll(ctx, s.table, after); err != nil {
		return err
	}
	if err := s.remember(ctx, r); err != nil {
		return err
	}
	// Only now, since the trail must stand in for these notes if the messages come again. A failure must not repeat the round without them.
	_ = s.bridge.writeAll(ctx, s.table, used)
	return nil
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
			before.Add([]byte(key), tern.DeleteColumn(wire.RecentFamily, []byte(peers.own)))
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
