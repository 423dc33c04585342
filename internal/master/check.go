package master

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/control"
	"github.com/terntables/tern/internal/ids"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/schema"
	"github.com/terntables/tern/internal/wire"
)

const (
	// A check gives tablets that are on the move this long to arrive, and a scan
	// of the catalog this long for each hundred thousand tablets.
	checkPatience = 2 * time.Second
	// maxProblems bounds what a check reports.
	maxProblems = 200
)

func (l *leader) check(ctx context.Context, _ *rpc.None) (*wire.CheckReply, error) {
	tables, err := l.allTables(ctx)
	if err != nil {
		return nil, err
	}
	reply := &wire.CheckReply{Tables: len(tables) - 1, Problems: []string{}}
	patience := checkPatience * time.Duration(1+5*(l.served()/100_000))
	needed := map[ids.File]bool{}
	for _, table := range tables {
		problems, found := l.checkTable(ctx, table, patience)
		maps.Copy(needed, found.files)
		reply.Problems = append(reply.Problems, problems...)
		if table.ID != ids.Catalog {
			reply.Tablets += found.tablets
		} else if len(problems) > 0 {
			break // Nothing can be known of the others.
		}
	}
	if len(reply.Problems) > 0 {
		l.reassign()
		reply.Problems = append(reply.Problems, l.troubles()...)
	}

	reply.Files = len(needed)
	faults, err := l.keeper.Audit(ctx, slices.Collect(maps.Keys(needed)), true)
	if err != nil {
		return nil, err
	}
	for _, fault := range faults {
		reply.Problems = append(reply.Problems, fault.String())
	}
	if n := len(reply.Problems); n > maxProblems {
		reply.Problems = append(reply.Problems[:maxProblems], fmt.Sprintf("and %d more", n-maxProblems))
	}
	return reply, nil
}

// checkTable sees that the table's tablets cover it exactly, and are served.
func (l *leader) checkTable(ctx context.Context, table schema.Table, patience time.Duration) (problems []string, _ survey) {
	scanning, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found, err := l.survey(scanning, []schema.Table{table}, census{})
	if err != nil {
		return []string{fmt.Sprintf("table %s: %v", table.Name, err)}, found
	}
	probing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	unserved, err := l.orderAll(probing, table.ID, keys.Range{}, control.Order{Verb: control.Probe})
	if l.dropped(ctx, table, err) {
		return nil, found
	}
	for _, r := range unserved {
		problems = append(problems, fmt.Sprintf("table %s: the keys %v are not being served", table.Name, r))
	}
	return problems, found
}

// served counts the tablets that servers have, the catalog's included.
func (l *leader) served() (tablets int) {
	for _, m := range l.roster.all() {
		if report := m.report.Load(); report != nil {
			tablets += report.Load.Tablets
		}
	}
	return tablets
}

// troubles lists what is going wrong in the background, here and on the servers.
func (l *leader) troubles() []string {
	notes := l.trouble.Notes()
	for _, m := range l.roster.all() {
		if !m.answering.Load() {
			notes = append(notes, fmt.Sprintf("%s does not answer the master", m.Name))
			continue
		}
		report := m.report.Load() // Only now is there sure to be one.
		if report.Leaving {
			notes = append(notes, fmt.Sprintf("%s is stopping, and handing over its tablets", m.Name))
		}
		for _, note := range report.Notes {
			notes = append(notes, m.Name+": "+note)
		}
	}
	return notes
}

func (l *leader) status(ctx context.Context, _ *rpc.None) (*wire.Status, error) {
	tables, err := l.tablesOf(ctx, ids.DataLane)
	if err != nil {
		return nil, err
	}
	s := &wire.Status{
		Leader: l.Name, Tables: len(tables),
		Servers: []wire.ServerStatus{}, Stores: []wire.StoreStatus{}, Notes: append([]string{}, l.troubles()...),
	}
	roots := l.catalog.Roots()
	for _, root := range roots {
		if m := l.roster.find(root.Owner.Incarnation); m == nil || !m.answering.Load() {
			s.Unserved++
		}
	}
	s.Tablets = max(l.served()-len(roots)+s.Unserved, 0) + int(l.orphans.Load())
	var incoming int64
	for _, m := range l.roster.all() {
		incoming += m.incoming.Load()
		if report := m.report.Load(); report != nil {
			s.Servers = append(s.Servers, wire.ServerStatus{Name: m.Name, Addr: m.Addr, Load: report.Load})
		}
	}
	s.Unserved += int(max(l.orphans.Load(), incoming))
	slices.SortFunc(s.Servers, func(a, b wire.ServerStatus) int { return strings.Compare(a.Name, b.Name) })

	domains := map[string]bool{}
	for _, store := range l.keeper.Stores() {
		s.Stores = append(s.Stores, wire.StoreStatus{
			Name: store.Name, Domain: store.Domain, Addr: store.Addr,
			Up: store.Up, UsedBytes: store.UsedBytes, FreeBytes: store.FreeBytes,
		})
		if domains[store.Domain] = true; !store.Up {
			s.Notes = append(s.Notes, fmt.Sprintf("%s is down: start it again", store.Name))
		}
	}
	if len(domains) < 3 {
		s.Notes = append(s.Notes, fmt.Sprintf(
			"storage nodes are in %d failure domains, and nothing can be stored until there are 3: start more, or give each a --domain", len(domains)))
	}
	if len(s.Servers) == 0 {
		s.Notes = append(s.Notes, "no table server is running: start one")
	}
	return s, nil
}
