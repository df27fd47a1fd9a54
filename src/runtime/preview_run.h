// Finishes the previewers of consecutive inputs.
#ifndef PAIRKV_RUNTIME_PREVIEW_RUN_H_
#define PAIRKV_RUNTIME_PREVIEW_RUN_H_

#include "runtime/runtime.h"

namespace pairkv {

// All connections of a node have the same previewer, which is then finished once.
class PreviewRun {
 public:
  // `previewer` is a result of Connection::Handler::PreviewData, and may be null.
  void AddPreviewer(InputPreviewer* previewer) {
    if (previewer == nullptr || previewer == last_previewer_) return;
    Finish();
    last_previewer_ = previewer;
  }
  void Finish() const {
    if (last_previewer_ != nullptr) last_previewer_->Finish();
  }

 private:
  InputPreviewer* last_previewer_ = nullptr;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_PREVIEW_RUN_H_
