package maintenance

// maxQueuedPacks is more tablets than a server usually has. One that finds the queue full asks again as it grows.
const maxQueuedPacks = 4096

// PackSoon has a tablet's memtables packed in the background, unless that has been asked for already.
// If packing falls behind, the memtables grow until they are flushed.
func (m *Manager) PackSoon(t *Tablet) {
	if !t.packing.CompareAndSwap(false, true) {
		return
	}
	select {
	case m.packQueue <- t:
	default:
		t.packing.Store(false)
	}
}

func (m *Manager) packInBackground() {
	for {
		select {
		case t := <-m.packQueue:
			m.cfg.Scheduler.NoteWork()
			err := t.Data.Pack(m.ctx, m.cfg.Log.Durable())
			t.packing.Store(false)
			if err != nil && m.ctx.Err() == nil {
				m.cfg.Logger.Error("a memtable could not be packed", "table", t.Table, "keys", t.Keys, "error", err)
			}
		case <-m.ctx.Done():
			return
		}
	}
}
