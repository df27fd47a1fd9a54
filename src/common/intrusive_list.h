// A doubly linked list whose links are members of its elements, so that it never allocates.
#ifndef PAIRKV_COMMON_INTRUSIVE_LIST_H_
#define PAIRKV_COMMON_INTRUSIVE_LIST_H_

namespace pairkv {

// Links its owner into at most one IntrusiveList, and unlinks it on destruction.
template <typename T>
class ListHook {
 public:
  explicit ListHook(T* owner) : owner_(owner) {}
  ListHook(const ListHook&) = delete;
  ListHook& operator=(const ListHook&) = delete;
  ~ListHook() { Unlink(); }

  bool is_linked() const { return next_ != this; }
  void Unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  template <typename>
  friend class IntrusiveList;

  T* owner_;
  ListHook* previous_ = this;
  ListHook* next_ = this;
};

template <typename T>
class IntrusiveList {
 public:
  bool empty() const { return front() == nullptr; }
  T* front() const { return sentinel_.next_->owner_; }  // Null if the list is empty.
  T* back() const { return sentinel_.previous_->owner_; }

  // Removes `hook` from its current list first.
  void PushBack(ListHook<T>& hook) {
    hook.Unlink();
    hook.previous_ = sentinel_.previous_;
    hook.next_ = &sentinel_;
    sentinel_.previous_->next_ = &hook;
    sentinel_.previous_ = &hook;
  }

  void PushFront(ListHook<T>& hook) {
    hook.Unlink();
    hook.previous_ = &sentinel_;
    hook.next_ = sentinel_.next_;
    sentinel_.next_->previous_ = &hook;
    sentinel_.next_ = &hook;
  }

  // Returns null if the list is empty.
  T* PopFront() {
    ListHook<T>* hook = sentinel_.next_;
    hook->Unlink();
    return hook->owner_;
  }

  // `visit` may unlink the element that it receives, but no other.
  template <typename Visitor>
  void ForEach(Visitor visit) {
    for (ListHook<T>* hook = sentinel_.next_; hook != &sentinel_;) {
      T& element = *hook->owner_;
      hook = hook->next_;
      visit(element);
    }
  }

 private:
  ListHook<T> sentinel_{nullptr};
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_INTRUSIVE_LIST_H_
